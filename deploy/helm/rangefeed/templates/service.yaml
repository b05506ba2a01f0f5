# This gives each pod a lasting name. Nodes must find each other before any of them is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "rangefeed.labels" (dict "root" .) | nindent 4 }}
