{{- $taken := dict }}
{{- range $sink, $values := .Values.sinks }}
{{- $label := replace "_" "-" $sink }}
{{- with get $taken $label }}{{ fail (printf "the sinks %s and %s would share a Deployment, since its name cannot have an underscore: rename the new one" . $sink) }}{{ end }}
{{- $_ := set $taken $label $sink }}
{{- if and (eq $values.kind "webhook") (not (regexMatch "(^| )--outbox[= ]s3://" (join " " $values.args))) }}
{{- fail (printf "add --outbox=s3://BUCKET/PREFIX to the args of the sink %s, since its pod has no lasting disk" $sink) }}
{{- end }}
{{- $partitions := int ($values.partitions | default 1) }}
{{- $shared := hasKey $values "workers" }}
{{- range $partition := until (ternary 1 $partitions $shared) }}
{{- $name := printf "%s-sink-%s-%s" $.Release.Name $label (ternary "workers" (toString $partition) $shared) }}
{{- $args := list "sink" $values.kind (printf "--name=%s" $sink) (printf "--capture=%s" (include "rangefeed.captures" $)) }}
{{- if $shared }}{{ $args = append $args (printf "--partitions=%d" $partitions) }}
{{- else if gt $partitions 1 }}{{ $args = append $args (printf "--partition=%d/%d" $partition $partitions) }}{{ end }}
{{- $pod := dict "root" $ "role" "sink" "name" $name "args" $args "values" $values "certsSecret" $values.certsSecret }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  labels: {{- include "rangefeed.labels" $pod | nindent 4 }}
spec:
  replicas: {{ ternary $values.workers 1 $shared }}
  # A second copy of a sink ends the first, which Kubernetes would then restart. So does a worker with a newer tables file.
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
