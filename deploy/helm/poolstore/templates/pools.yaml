{{- $pools := include "poolstore.pools" . | fromJsonArray }}
{{- $scheme := include "poolstore.scheme" . | upper }}
{{- $join := list }}
{{- range $pools }}
  {{- $join = concat $join .hosts }}
{{- end }}
{{- range $pool := $pools }}
{{- $labels := printf "%s\npoolstore/pool: %q" (include "poolstore.serverLabels" $) .name }}
{{- $config := dict "drives" list }}
{{- $volumes := dict }}
{{- range until (int .drives.count) }}
  {{- $_ := set $volumes (printf "drive-%d" .) $pool.drives }}
  {{- $_ = set $config "drives" (append $config.drives (printf "/mnt/drive-%d" .)) }}
{{- end }}
{{- if .catalog.size }}
  {{- $_ := set $volumes "catalog" .catalog }}
  {{- $_ = set $config "catalog-dir" "/mnt/catalog" }}
{{- end }}
{{- if .auditLog.size }}
  {{- $_ := set $volumes "audit-log" .auditLog }}
  {{- $_ = set $config "audit-log" "/mnt/audit-log/audit.log" }}
{{- end }}
{{- if $.Values.tlsSecretName }}
  {{- $_ := merge $config (dict "tls-cert" "/etc/poolstore/tls/tls.crt" "tls-key" "/etc/poolstore/tls/tls.key") }}
{{- end }}
{{- if $.Values.encryption.secretName }}
  {{- $_ := set $config "encryption-key-file" (print "/etc/poolstore/encryption/" $.Values.encryption.rootKey) }}
  {{- with $.Values.encryption.previousRootKey }}
    {{- $_ := set $config "previous-encryption-key-file" (print "/etc/poolstore/encryption/" .) }}
  {{- end }}
{{- end }}
{{- range $field, $_ := .config }}
  {{- if has ($field | lower | replace "_" "-") (concat (keys $config) (list "name" "join" "listen" "peer-listen" "advertise-host")) }}
    {{- fail (printf "pools: config of %s sets %s, which the chart sets" $pool.name $field) }}
  {{- end }}
{{- end }}
{{- $config = merge $config .config }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .statefulSetName }}
  labels: {{- $labels | nindent 4 }}
data:
  poolstore.yaml: |
    {{- toYaml $config | nindent 4 }}
    join: {{ toJson $join }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .statefulSetName }}
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .statefulSetName }}
  labels: {{- $labels | nindent 4 }}
  annotations:
    poolstore/layout: {{ include "poolstore.layout" . | quote }}
    {{- if $.Values.encryption.secretName }}
    poolstore/root-key: {{ quote $.Values.encryption.rootKey }}
    poolstore/previous-root-key: {{ quote $.Values.encryption.previousRootKey }}
    {{- end }}
spec:
  serviceName: {{ include "poolstore.name" $ }}-nodes
  replicas: {{ .nodes }}
  # No pod is ready before its sets have a quorum, so all must start together. Updates still replace one at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
      annotations:
        # The checksum omits join, so that no pod restarts when pools come or go.
        {{- merge (dict "poolstore/config-checksum" (toYaml $config | sha256sum)) .podAnnotations | toYaml | nindent 8 }}
    spec:
      {{- include "poolstore.podSettings" $ | nindent 6 }}
      terminationGracePeriodSeconds: {{ int .terminationGracePeriodSeconds }}
      {{- with .priorityClassName }}
      priorityClassName: {{ quote . }}
      {{- end }}
      nodeSelector: {{ toJson .nodeSelector }}
      tolerations: {{ toJson .tolerations }}
      {{- with .topologyKey }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: {{ quote . }}
              labelSelector:
                matchLabels: {{- $labels | nindent 18 }}
      {{- end }}
      containers:
        - name: poolstore
          {{- include "poolstore.containerSettings" $ | nindent 10 }}
          args:
            - server
            - --config=/etc/poolstore/config/poolstore.yaml
            - --advertise-host=$(POOLSTORE_NAME).{{ include "poolstore.domain" $ }}
          ports:
            - {name: s3, containerPort: 9000}
            - {name: peer, containerPort: 9001}
          resources: {{ toJson .resources }}
          # Holds back a rollout or a drain until this pod has caught up. A rebuild can take days, and a restart would not help.
          startupProbe:
            httpGet: {path: /_poolstore/health/recovered, port: s3, scheme: {{ $scheme }}}
            periodSeconds: 3
            timeoutSeconds: 10
            failureThreshold: 10000000
          readinessProbe:
            httpGet: {path: /_poolstore/health/serving, port: s3, scheme: {{ $scheme }}}
            periodSeconds: 5
            timeoutSeconds: 5
          livenessProbe:
            httpGet: {path: /_poolstore/health/live, port: s3, scheme: {{ $scheme }}}
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
          # A StatefulSet replaces a pod even while another, with a lower ordinal, is down.
          lifecycle:
            preStop:
              exec:
                command: [/usr/bin/poolstore, node, check, --self, --wait]
          volumeMounts:
            - {name: config, mountPath: /etc/poolstore/config, readOnly: true}
            {{- range $name, $_ := $volumes }}
            - {name: {{ $name }}, mountPath: /mnt/{{ $name }}}
            {{- end }}
            {{- include "poolstore.tlsMount" $ | nindent 12 }}
            {{- if $.Values.encryption.secretName }}
            - {name: encryption, mountPath: /etc/poolstore/encryption, readOnly: true}
            {{- end }}
            {{- range .extraVolumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        - {name: config, configMap: {name: {{ .statefulSetName }}}}
        {{- include "poolstore.tlsVolume" $ | nindent 8 }}
        {{- with $.Values.encryption.secretName }}
        - {name: encryption, secret: {secretName: {{ quote . }}, defaultMode: 0440}}
        {{- end }}
        {{- range .extraVolumes }}
        - {{ toJson . }}
        {{- end }}
  volumeClaimTemplates:
    {{- range $name, $volume := $volumes }}
    - apiVersion: v1
      kind: PersistentVolumeClaim
      metadata: {name: {{ $name }}}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ quote .size }}}}
    {{- end }}
{{- end }}
