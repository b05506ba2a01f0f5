{{/* The domain under which each node's pod has its name. */}}
{{- define "rangefeed.domain" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* It is not empty if the racks are availability zones. */}}
{{- define "rangefeed.zoned" -}}
{{ if eq .Values.topologyKey "topology.kubernetes.io/zone" }}true{{ end }}
{{- end }}

{{/* The control nodes' addresses. It takes the root and a port. */}}
{{- define "rangefeed.controls" -}}
{{- range $i := until 3 }}{{ if $i }},{{ end }}{{ $.root.Release.Name }}-control-{{ $i }}.{{ include "rangefeed.domain" $.root }}:{{ $.port }}{{ end }}
{{- end }}

{{- define "rangefeed.captures" -}}
{{- $shards := int .Values.capture.shards }}
{{- range $shard := until $shards }}{{ range $i := until 2 }}{{ if or $shard $i }},{{ end -}}
{{ $.Release.Name }}-capture-{{ $shard }}of{{ $shards }}-{{ $i }}.{{ include "rangefeed.domain" $ }}:7500
{{- end }}{{ end }}
{{- end }}

{{/* It takes the root, a role and, to select only one workload, its name. */}}
{{- define "rangefeed.labels" -}}
app.kubernetes.io/name: rangefeed
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
{{- with .role }}
app.kubernetes.io/component: {{ . }}
{{- end }}
{{- with .name }}
{{- if gt (len .) 52 }}{{ fail (printf "the name %s has over 52 characters, so Kubernetes would make no pod for it: shorten the release's name" .) }}{{ end }}
rangefeed/workload: {{ . | quote }}
{{- end }}
{{- end }}

{{/* A pod. It takes the root, role, name, args, the role's values and certsSecret, and for a node its port. */}}
{{- define "rangefeed.pod" -}}
{{- $secure := not .root.Values.insecure -}}
metadata:
  labels: {{- include "rangefeed.labels" . | nindent 4 }}
  {{- with .values.tables }}
  annotations:
    rangefeed/tables: {{ sha256sum . | quote }}
  {{- end }}
spec:
  {{- with .values.serviceAccount }}
  serviceAccountName: {{ quote . }}
  {{- end }}
  automountServiceAccountToken: false
  # Kubernetes would otherwise set variables such as RANGEFEED_PORT, and every flag has a twin of that form.
  enableServiceLinks: false
  terminationGracePeriodSeconds: 60
  imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
  nodeSelector: {{ merge dict (.rack | default dict) (.values.nodeSelector | default dict) | toJson }}
  tolerations: {{ .values.tolerations | default list | toJson }}
  {{- if has .role (list "control" "capture") }}
  affinity:
    podAntiAffinity:
      requiredDuringSchedulingIgnoredDuringExecution:
        - topologyKey: {{ .root.Values.topologyKey | quote }}
          labelSelector:
            matchLabels: {{- include "rangefeed.labels" . | nindent 14 }}
  {{- end }}
  securityContext:
    runAsNonRoot: true
    runAsUser: 65532
    fsGroup: 65532
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}
  containers:
    - name: {{ .role }}
      image: {{ required "set image to one that you have built from deploy/Dockerfile" .root.Values.image | quote }}
      args:
        {{- toYaml .args | nindent 8 }}
        {{- if .port }}
        - --data=/data
        - --listen=[$(POD_IP)]:{{ .port }}
        - --advertise=$(POD_NAME).{{ include "rangefeed.domain" .root }}:{{ .port }}
        {{- end }}
        {{- if $secure }}
        - --certs=/certs
        {{- else if .port }}
        - --insecure
        {{- end }}
        {{- if .values.tables }}
        - --tables=/tables/tables.yaml
        {{- end }}
        {{- with .values.args }}{{ toYaml . | nindent 8 }}{{ end }}
      env:
        - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
        - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
        {{- if and (include "rangefeed.zoned" .root) (has .role (list "control" "capture")) }}
        # Kubernetes copies this label from the node to the pod. Before version 1.35 it may not, and the variable is then empty.
        - {name: RANGEFEED_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
        {{- end }}
        {{- if eq .role "control" }}
        # These are for the verbs that an operator runs with "kubectl exec".
        - {name: RANGEFEED_CONTROL, value: {{ include "rangefeed.controls" (dict "root" .root "port" 7400) | quote }}}
        - {name: RANGEFEED_CAPTURE, value: {{ include "rangefeed.captures" .root | quote }}}
        {{- if $secure }}
        - {name: RANGEFEED_CERTS, value: /certs}
        {{- end }}
        {{- end }}
      {{- with .values.envSecret }}
      envFrom:
        - secretRef: {name: {{ quote . }}}
      {{- end }}
      resources: {{ .values.resources | default dict | toJson }}
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL]}
      {{- if .port }}
      {{- $scheme := ternary "HTTPS" "HTTP" $secure }}
      ports:
        - {name: rangefeed, containerPort: {{ .port }}}
      livenessProbe:
        httpGet: {path: /livez, port: {{ .port }}, scheme: {{ $scheme }}}
        timeoutSeconds: 5
        failureThreshold: 6
      readinessProbe:
        httpGet: {path: /readyz, port: {{ .port }}, scheme: {{ $scheme }}}
        timeoutSeconds: 5
        periodSeconds: 2
      {{- end }}
      volumeMounts:
        - {name: tmp, mountPath: /tmp}
        {{- if .port }}
        - {name: data, mountPath: /data}
        {{- end }}
        {{- if $secure }}
        - {name: certs, mountPath: /certs, readOnly: true}
        {{- end }}
        {{- if .values.tables }}
        - {name: tables, mountPath: /tables, readOnly: true}
        {{- end }}
  volumes:
    - {name: tmp, emptyDir: {}}
    {{- if $secure }}
    - name: certs
      secret:
        secretName: {{ required (printf "set certsSecret for %s, or set insecure to true" .name) .certsSecret | quote }}
        defaultMode: 288 # 0440
    {{- end }}
    {{- if .values.tables }}
    - name: tables
      configMap: {name: {{ .name }}}
    {{- end }}
{{- end }}

{{/* A set of nodes. It takes what a pod does, and replicas. */}}
{{- define "rangefeed.nodes" }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .name }}
  labels: {{- include "rangefeed.labels" . | nindent 4 }}
spec:
  serviceName: {{ .root.Release.Name }}
  replicas: {{ .replicas }}
  # No node is ready until others run.
  podManagementPolicy: Parallel
  updateStrategy:
    # Kubernetes would restart a pod although another is down, and one in every rack at once. So each restart takes a permit.
    type: OnDelete
  selector:
    matchLabels: {{- include "rangefeed.labels" . | nindent 6 }}
  template: {{- include "rangefeed.pod" (set . "certsSecret" .root.Values.certsSecret) | nindent 4 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .values.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ .values.storage | quote }}}
{{- end }}

{{/* Lets Kubernetes evict one of some nodes only while all the others are ready. It takes what the labels do. */}}
{{- define "rangefeed.budget" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .name | default (printf "%s-%s" .root.Release.Name .role) }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "rangefeed.labels" . | nindent 6 }}
{{- end }}
