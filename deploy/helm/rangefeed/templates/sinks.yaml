{{- range $sink, $values := .Values.sinks }}
{{- $partitions := int ($values.partitions | default 1) }}
{{- range $partition := until $partitions }}
{{- $name := printf "%s-sink-%s-%d" $.Release.Name (replace "_" "-" $sink) $partition }}
{{- $args := list "sink" $values.kind (printf "--name=%s" $sink) (printf "--capture=%s" (include "rangefeed.captures" $)) }}
{{- if gt $partitions 1 }}{{ $args = append $args (printf "--partition=%d/%d" $partition $partitions) }}{{ end }}
{{- $pod := dict "root" $ "role" "sink" "name" $name "args" $args "values" $values "certsSecret" $values.certsSecret }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  labels: {{- include "rangefeed.labels" $pod | nindent 4 }}
spec:
  replicas: 1
  # A second copy of a sink ends the first, which Kubernetes would then restart.
  strategy: {type: Recreate}
  selector:
    matchLabels: {{- include "rangefeed.labels" $pod | nindent 6 }}
  template: {{- include "rangefeed.pod" $pod | nindent 4 }}
{{- with $values.tables }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
data:
  tables.yaml: {{ toJson . }}
{{- end }}
{{- end }}
{{- end }}
