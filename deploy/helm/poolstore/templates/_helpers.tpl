{{/* The prefix of every name. It is part of each node's name and address, which must never change. */}}
{{- define "poolstore.name" -}}
{{ contains "poolstore" .Release.Name | ternary .Release.Name (printf "%s-poolstore" .Release.Name) }}
{{- end }}

{{/* The DNS domain of the pods. */}}
{{- define "poolstore.domain" -}}
{{ include "poolstore.name" . }}-nodes.{{ .Release.Namespace }}.svc
{{- end }}

{{- define "poolstore.scheme" -}}
{{ empty .Values.tlsSecretName | ternary "http" "https" }}
{{- end }}

{{/* The URL of the client Service. */}}
{{- define "poolstore.url" -}}
{{ include "poolstore.scheme" . }}://{{ include "poolstore.name" . }}.{{ .Release.Namespace }}.svc:{{ .Values.service.port }}
{{- end }}

{{- define "poolstore.labels" -}}
app.kubernetes.io/name: poolstore
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "poolstore.serverLabels" -}}
{{ include "poolstore.labels" . }}
app.kubernetes.io/component: server
{{- end }}

{{/* A JSON list of the pools, each with its defaults, its StatefulSet's name, and the DNS names of its first three pods. */}}
{{- define "poolstore.pools" -}}
{{- $pools := list }}
{{- range .Values.pools }}
  {{- $pool := mustMergeOverwrite (deepCopy $.Values.poolDefaults) (deepCopy .) }}
  {{- $name := printf "%s-%s" (include "poolstore.name" $) .name }}
  {{- $hosts := list }}
  {{- range until 3 }}
    {{- $hosts = append $hosts (printf "%s-%d.%s" $name . (include "poolstore.domain" $)) }}
  {{- end }}
  {{- $pools = append $pools (merge $pool (dict "statefulSetName" $name "hosts" $hosts)) }}
{{- end }}
{{- toJson $pools }}
{{- end }}

{{/* The settings of a pool that never change. */}}
{{- define "poolstore.layout" -}}
nodes={{ .nodes }} setSize={{ .setSize }} parity={{ .parity }} drives={{ .drives.count }}x{{ .drives.size }} catalog={{ .catalog.size }} auditLog={{ .auditLog.size }}
{{- end }}

{{- define "poolstore.podSettings" -}}
automountServiceAccountToken: false
{{- /* A Service named poolstore would otherwise define POOLSTORE_* variables, which the server reads as settings. */}}
enableServiceLinks: false
{{- with .Values.imagePullSecrets }}
imagePullSecrets: {{ toJson . }}
{{- end }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/* The fields that every container shares. The variables let the command line run in it. */}}
{{- define "poolstore.containerSettings" -}}
image: {{ printf "%s:%s" (required "set image.repository to where you pushed the image of `make image`" .Values.image.repository) (required "set image.tag" .Values.image.tag) | quote }}
imagePullPolicy: {{ .Values.image.pullPolicy }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
env:
  - name: POOLSTORE_NAME
    valueFrom: {fieldRef: {fieldPath: metadata.name}}
  - name: POOLSTORE_ENDPOINT
    value: {{ include "poolstore.url" . }}
  - name: POOLSTORE_ACCESS_KEY
    valueFrom: {secretKeyRef: {name: {{ .Values.secretName | quote }}, key: access-key}}
  - name: POOLSTORE_SECRET_KEY
    valueFrom: {secretKeyRef: {name: {{ .Values.secretName | quote }}, key: secret-key}}
  - name: POOLSTORE_CLUSTER_SECRET
    valueFrom: {secretKeyRef: {name: {{ .Values.secretName | quote }}, key: cluster-secret}}
  {{- if .Values.tlsSecretName }}
  - name: POOLSTORE_CA_FILE
    value: /etc/poolstore/tls/ca.crt
  {{- end }}
{{- end }}

{{- define "poolstore.tlsMount" -}}
{{- if .Values.tlsSecretName -}}
- {name: tls, mountPath: /etc/poolstore/tls, readOnly: true}
{{- end }}
{{- end }}

{{- define "poolstore.tlsVolume" -}}
{{- with .Values.tlsSecretName -}}
- {name: tls, secret: {secretName: {{ quote . }}, defaultMode: 0440}}
{{- end }}
{{- end }}
