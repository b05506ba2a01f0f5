{{- $control := printf "--control=%s" (include "rangefeed.controls" (dict "root" . "port" 7400)) }}
{{- $values := .Values.capture }}
{{- $shards := int $values.shards }}
{{- range $shard := until $shards }}
{{- $args := list "capture" $control (printf "--shard=%d/%d" $shard $shards) (printf "--memory=%s" $values.memory) (printf "--disk=%s" $values.disk) }}
{{- $set := dict "root" $ "role" "capture" "name" (printf "%s-capture-%dof%d" $.Release.Name $shard $shards) "replicas" 2 "port" 7500 "args" $args "values" $values }}
{{- include "rangefeed.nodes" $set }}
{{- include "rangefeed.budget" $set }}
{{- end }}
