{{- if lt (len .Values.store.racks) 3 }}{{ fail "set store.racks to the number of stores in each of at least three racks" }}{{ end }}
{{- $control := printf "--control=%s" (include "rangefeed.controls" (dict "root" . "port" 7400)) }}
{{- range $rack, $stores := .Values.store.racks }}
{{- $args := list "store" $control (printf "--rack=%s" $rack) (printf "--memory=%s" $.Values.store.memory) }}
{{- if include "rangefeed.zoned" $ }}{{ $args = append $args (printf "--zone=%s" $rack) }}{{ end }}
{{- include "rangefeed.nodes" (dict "root" $ "role" "store" "name" (printf "%s-store-%s" $.Release.Name $rack) "replicas" $stores "port" 7600
  "args" $args "values" $.Values.store "rack" (dict $.Values.topologyKey $rack)) }}
{{- end }}
{{- include "rangefeed.budget" (dict "root" . "role" "store") }}
