{{- /*
Creates the cluster and adds each pool, with commands that change nothing when they are repeated. It is not a hook, because
`helm install --wait` runs hooks only after the pods are ready, and they are not ready before it has run.
*/}}
{{- define "poolstore.setupPod" -}}
{{- $pools := include "poolstore.pools" . | fromJsonArray }}
{{- $endpoints := list }}
{{- range (first $pools).hosts }}
  {{- $endpoints = append $endpoints (printf "%s://%s:9000" (include "poolstore.scheme" $) .) }}
{{- end }}
{{- include "poolstore.podSettings" . }}
restartPolicy: OnFailure
initContainers:
  {{- range $index, $pool := $pools }}
  - name: {{ quote .name }}
    {{- include "poolstore.containerSettings" $ | nindent 4 }}
    args:
      {{- eq $index 0 | ternary (list "cluster" "init") (list "pool" "add") | toYaml | nindent 6 }}
      - --endpoint={{ join "," $endpoints }}
      - --name={{ .name }}
      {{- with .setSize }}
      - --set-size={{ . }}
      {{- end }}
      {{- with .parity }}
      - --parity={{ . }}
      {{- end }}
      {{- range until (int .nodes) }}
      - {{ $pool.statefulSetName }}-{{ . }}
      {{- end }}
    resources: {requests: {cpu: 10m, memory: 64Mi}}
    volumeMounts: {{- include "poolstore.tlsMount" $ | nindent 6 }}
  {{- end }}
containers:
  - name: cluster-status
    {{- include "poolstore.containerSettings" . | nindent 4 }}
    args: [status, {{ printf "--endpoint=%s" (join "," $endpoints) | quote }}]
    resources: {requests: {cpu: 10m, memory: 64Mi}}
    volumeMounts: {{- include "poolstore.tlsMount" . | nindent 6 }}
volumes: {{- include "poolstore.tlsVolume" . | nindent 2 }}
{{- end }}
{{- $pod := include "poolstore.setupPod" . }}
apiVersion: batch/v1
kind: Job
metadata:
  # A Job is immutable, so each change of it needs another name.
  name: {{ include "poolstore.name" . | trunc 46 | trimSuffix "-" }}-setup-{{ sha256sum $pod | trunc 10 }}
  labels: {{- include "poolstore.labels" . | nindent 4 }}
spec:
  backoffLimit: 1000 # It fails until every server of a new pool runs.
  template:
    metadata:
      labels:
        {{- include "poolstore.labels" . | nindent 8 }}
        app.kubernetes.io/component: setup
    spec:
      {{- $pod | nindent 6 }}
