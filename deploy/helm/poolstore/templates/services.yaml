apiVersion: v1
kind: Service
metadata:
  name: {{ include "poolstore.name" . }}
  labels: {{- include "poolstore.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- include "poolstore.serverLabels" . | nindent 4 }}
  ports:
    - {name: s3, port: {{ .Values.service.port }}, targetPort: s3}
---
# Gives each pod a DNS name, which is its node's address. Peers must resolve it before the pod is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "poolstore.name" . }}-nodes
  labels: {{- include "poolstore.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "poolstore.serverLabels" . | nindent 4 }}
  ports:
    - {name: s3, port: 9000}
    - {name: peer, port: 9001}
