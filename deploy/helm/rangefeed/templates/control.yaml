{{- $args := list "control" "--peer-listen=[$(POD_IP)]:7401"
  (printf "--peer-advertise=$(POD_NAME).%s:7401" (include "rangefeed.domain" .))
  (printf "--peers=%s" (include "rangefeed.controls" (dict "root" . "port" 7401))) }}
{{- $set := dict "root" . "role" "control" "name" (printf "%s-control" .Release.Name) "replicas" 3 "port" 7400 "args" $args "values" .Values.control }}
{{- include "rangefeed.nodes" $set }}
{{- include "rangefeed.budget" $set }}
