{{- /* Refuses values that would stop nodes which hold data, or that no pool can have. lookup finds nothing in `helm template`. */}}
{{- $pools := dict }}
{{- range include "poolstore.pools" . | fromJsonArray }}
  {{- if hasKey $pools .name }}
    {{- fail (printf "pools: %s is listed twice" .name) }}
  {{- else if gt (len .statefulSetName) 52 }}
    {{- fail (printf "pools: the StatefulSet name %s exceeds 52 characters; shorten the pool's or the release's name" .statefulSetName) }}
  {{- else if and .setSize (or (gt .setSize .nodes) (mod (mul .nodes .drives.count) .setSize)) }}
    {{- fail (printf "pools: setSize %v of %s must be at most its %v nodes, and divide its number of drives" .setSize .name .nodes) }}
  {{- end }}
  {{- $_ := set $pools .name . }}
{{- end }}
{{- range (lookup "apps/v1" "StatefulSet" .Release.Namespace "").items }}
  {{- $labels := .metadata.labels | default dict }}
  {{- $name := get $labels "poolstore/pool" }}
  {{- if and $name (eq (get $labels "app.kubernetes.io/instance") $.Release.Name) }}
    {{- with get .metadata.annotations "poolstore/root-key" }}
      {{- if not (and $.Values.encryption.secretName (has . (list $.Values.encryption.rootKey $.Values.encryption.previousRootKey))) }}
        {{- fail (printf "encryption: the nodes use the root key %s, and would refuse clients without it; keep secretName, and to replace the key, name it in previousRootKey" .) }}
      {{- end }}
    {{- end }}
    {{- $previousKey := get .metadata.annotations "poolstore/previous-root-key" }}
    {{- if and $previousKey (ne (toString .status.currentRevision) (toString .status.updateRevision)) }}
      {{- if not (has $previousKey (list $.Values.encryption.rootKey $.Values.encryption.previousRootKey)) }}
        {{- fail (printf "encryption: the rollout of %s has not ended, so its nodes can still use the root key %s; keep it in previousRootKey" $name $previousKey) }}
      {{- end }}
    {{- end }}
    {{- $installed := get .metadata.annotations "poolstore/layout" }}
    {{- if hasKey $pools $name }}
      {{- $requested := include "poolstore.layout" (get $pools $name) }}
      {{- if ne $installed $requested }}
        {{- fail (printf "pools: %s has %s, and cannot change to %s; add another pool and decommission this one" $name $installed $requested) }}
      {{- end }}
    {{- else if not (has $name $.Values.removedPools) }}
      {{- fail (printf "pools: %s is missing, which would stop its nodes; run `poolstore decommission start` and `poolstore pool remove`, then list it in removedPools" $name) }}
    {{- end }}
  {{- end }}
{{- end }}
