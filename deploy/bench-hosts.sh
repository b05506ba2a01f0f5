#!/usr/bin/env bash
# One benchmark on many machines. Run it on every host with the same arguments but for --me.
# internal/lab/bench/hosts.md explains the run, and the README beside it its figures.
set -euo pipefail

usage() {
	cat <<'END'
Usage: bench-hosts.sh --hosts A,B,C,... --me NAME --data DIR --out DIR --stores N [options]

Hosts take their roles in the order of the list: control, capture, stores, consumers, and
load generators on all that are left. The first consumers' host prints the summary.
Nothing is encrypted or authenticated, so use a private network. Ports are 7400 to 7700.

  --hosts LIST           every host's name or address, with commas between them
  --me NAME              this host, as the list has it
  --data DIR             where the nodes keep their data, which is deleted at the end
  --out DIR              where this host leaves its logs, readings and results, whatever happens
  --binary FILE          rangefeed (default: bin/rangefeed of this checkout)
  --show                 print which host does what, and start nothing

Sizes:
  --stores N
  --stores-per-host N    (4)
  --stores-per-rack N    (8)
  --zones                put the racks, control's nodes and capture's in three zones
  --ranges-per-store N   (375)
  --rate-per-store N     commits offered each second (625)
  --control-hosts N      1 or 3 (3)
  --shards N             of capture (one for each 100 stores). Each has two nodes, or with --zones one in each zone
  --capture-hosts N      (one for each shard)
  --capture-disk SIZE    for each capture node (3GiB)
  --capture-memory SIZE  for each capture node (its default)
  --decision-log MODE    auto, off, shadow or on (auto, which is on from 32 stores)
  --consumer-hosts N     that the three consumers share (one for each shard, and at most 3)
  --partitions N         processes into which each consumer is divided (1)
  --commit PROTOCOL      sequenced or two-phase (as the cluster tells its writers)
  --stock                write through TiKV's Go client
  --busy-retry-ms N      begin again so soon after a refusal
  --generators N         (one for each 8,000 commits a second, and as many on every load host)

Phases, in seconds and in this order. Multiples of 5 fit the readings of CPU and counters.
  --warm-up S            (10)
  --steady S             (60)
  --profile              10 s in which a store, a capture node and control are profiled. They are
                         profiled again at the end of --overload, and every 20 s of --lost-rack and --lost-zone
  --stall S              one consumer reads nothing, and then has half as long to catch up.
                         To send it to the stores, give less --capture-disk than those
                         seconds fill: 0.35 MB a second for each store of a shard
  --peak N               the most commits a second that the cluster carries. The load is raised to twice and
                         then three times that for --surge S (60). Then one store stands still for 3 s,
                         and then all do. There are 15 s to recover from each. Offer 70% of N otherwise
  --overload S           one and a half times the load is offered. There are 15 s to recover
  --splits S             5,000 splits a minute
  --locks S              old and orphaned locks. There are 15 s to recover before a further fault
  --lost-oracle S        the oracle's node is frozen, and stays so
  --lost-rack S          the stores of the second rack are killed, and stay down
  --lost-zone S          all nodes of the oracle's zone are killed, and stay down. It needs --zones,
                         and does not go with --lost-oracle
  --busy-control N       from the middle of --lost-oracle on, N busy loops run on each of control's hosts

Limits, in seconds:
  --set-up S             for the cluster to start and scatter its ranges (300)
  --give-up S            after the end, for a cluster that is frozen or behind (30)
END
}

readonly control_port=7400 peer_port=7401 capture_port=7500 store_port=7600 gather_port=7700
readonly consumers=(billing search warehouse)
# The pause keeps what one disturbance leaves behind out of the next one's figures.
readonly overloads=(2x-peak 3x-peak freeze-one freeze-all) freeze_seconds=3 recovery_seconds=15
readonly pause_seconds=5 profile_seconds=10 grace_seconds=15 merge_seconds=60
readonly max_log_bytes=3000000 reading_seconds=5

say() { echo "$(date +%T) $me: $*" >&2; }
die() { say "$*"; exit 1; }
ceil() { echo $((($1 + $2 - 1) / $2)); }
commas() { local IFS=,; echo "$*"; }

read_arguments() {
	list='' me='' commit='' data='' out='' binary=$(dirname "$0")/../bin/rangefeed show=0 profile=0 capture_disk=3GiB
	zones=0 lost_zone=0 busy_control=0 capture_memory='' decision_log=''
	stores=0 stores_per_host=4 stores_per_rack=8 ranges_per_store=375 rate_per_store=625
	control_hosts=3 shards=0 capture_hosts=0 consumer_hosts=0 partitions=1 generators=0
	warm_up=10 steady=60 stall=0 peak=0 surge=60 stock=0 busy_retry_ms=0 overload=0 splits=0 locks=0 lost_oracle=0 lost_rack=0 set_up=300 give_up=30
	while (($#)); do
		local flag=$1 name=${1#--}
		shift
		case $flag in
		-h | --help) usage; exit ;;
		--show | --profile | --stock | --zones) printf -v "$name" 1; continue ;;
		--hosts) name=list ;;
		--me | --data | --out | --binary | --capture-disk | --capture-memory | --decision-log | --commit) ;;
		--stores | --stores-per-host | --stores-per-rack | --ranges-per-store | --rate-per-store | --control-hosts | --shards | \
			--capture-hosts | --consumer-hosts | --generators | --warm-up | --steady | --stall | --peak | --surge | --busy-retry-ms | \
			--partitions | --overload | --splits | --locks | --lost-oracle | --lost-rack | --lost-zone | --busy-control | --set-up | --give-up)
			[[ ${1-} =~ ^[1-9][0-9]*$ ]] || die "$flag wants a whole number above 0" ;;
		*) die "there is no option $flag; try --help" ;;
		esac
		(($#)) || die "$flag wants a value"
		printf -v "${name//-/_}" %s "$1"
		shift
	done
	[[ $list && $stores != 0 ]] || die "--hosts and --stores are required; try --help"
	[[ $show == 1 || $me && $data && $out ]] || die "--me, --data and --out are required; try --help"
	IFS=, read -ra hosts <<<"$list"
}

# Every host computes the same layout from the same arguments, so none has to be told its role.
lay_out() {
	rate=$((stores * rate_per_store)) ranges=$((stores * ranges_per_store)) racks=$(ceil "$stores" "$stores_per_rack")
	((shards)) || shards=$(ceil "$stores" 100)
	capture_nodes=$(((2 + zones) * shards))
	((capture_hosts)) || capture_hosts=$shards
	((consumer_hosts)) || consumer_hosts=$((shards < 3 ? shards : 3))
	first_capture=$control_hosts
	first_store=$((first_capture + capture_hosts))
	first_consumer=$((first_store + $(ceil "$stores" "$stores_per_host")))
	first_load=$((first_consumer + consumer_hosts))
	load_hosts=$((${#hosts[@]} - first_load))
	((load_hosts > 0)) || die "these sizes need at least $((first_load + 1)) hosts, and the list has ${#hosts[@]}"
	((racks >= 3)) || die "three replicas need three racks; lower --stores-per-rack"
	((control_hosts == 1 || control_hosts == 3)) || die "--control-hosts must be 1 or 3"
	((!lost_oracle || control_hosts == 3)) || die "--lost-oracle needs three control hosts"
	((!lost_zone || zones && !lost_oracle && control_hosts == 3)) || die "--lost-zone needs --zones and three control hosts, and does not go with --lost-oracle"
	((!busy_control || lost_oracle)) || die "--busy-control needs --lost-oracle"
	((generators)) || generators=$(($(ceil "$rate" $((8000 * load_hosts))) * load_hosts))
	reporter=${hosts[first_consumer]}

	local i addresses=() peer_addresses=()
	for ((i = 0; i < control_hosts; i++)); do
		addresses+=("${hosts[i]}:$control_port") peer_addresses+=("${hosts[i]}:$peer_port")
	done
	control=$(commas "${addresses[@]}") peers=$(commas "${peer_addresses[@]}") captures=()
	for ((i = 0; i < capture_nodes; i++)); do
		captures+=("${hosts[first_capture + i * capture_hosts / capture_nodes]}:$((capture_port + i))")
	done
}

role_of() {
	if (($1 < first_capture)); then echo control
	elif (($1 < first_store)); then echo capture
	elif (($1 < first_consumer)); then echo store
	elif (($1 < first_load)); then echo consumer
	else echo load; fi
}

# Each phase gets its first second in from[], and its window, as bench takes it, in window[].
plan_phases() {
	declare -gA from until window
	duration=0
	add_phase warm-up "$warm_up" 0
	add_phase steady "$steady" 0
	add_phase profiled $((profile * profile_seconds)) 0
	add_phase stalled "$stall" 0
	add_phase catching-up "$(ceil "$stall" 2)" 0
	local name
	for name in "${overloads[@]}"; do
		((peak)) || break
		if [[ $name == freeze* ]]; then add_phase "$name" "$freeze_seconds" 0; else add_phase "$name" "$surge" 0; fi
		add_phase "after-$name" "$recovery_seconds" 0
	done
	add_phase overload "$overload" 0
	add_phase after-overload $((overload ? recovery_seconds : 0)) 0
	add_phase splits "$splits" 0
	add_phase locks "$locks" $((splits ? pause_seconds : 0))
	add_phase after-locks $((locks && (lost_oracle || lost_rack || lost_zone) ? recovery_seconds : 0)) 0 # Orphans outlast their phase.
	add_phase lost-oracle "$lost_oracle" $((splits || locks ? pause_seconds : 0))
	add_phase lost-rack "$lost_rack" $((splits || locks || lost_oracle ? pause_seconds : 0))
	add_phase lost-zone "$lost_zone" "$pause_seconds"
}

add_phase() {
	(($2)) || return 0
	from[$1]=$((duration + $3))
	duration=$((duration + $3 + $2))
	until[$1]=$duration window[$1]=${from[$1]}s-${duration}s
}

# launch NAME COMMAND... runs a process that is stopped when the script ends.
launch() {
	local name=$1
	shift
	"$@" >"$work/logs/$name.log" 2>&1 &
	running[$name]=$!
	disown
}

# launch_node NAME ROLE PORT ZONE FLAGS...
launch_node() {
	local name=$1 verb=$2 port=$3 zone=$(($4 % 3))
	shift 4
	((!zones)) || set -- --zone "z$zone" "$@"
	zone_of[$name]=$zone
	nodes[$name]=$me:$port
	launch "$name" "$binary" "$verb" --insecure --data "$work/$name" --listen "$bind:$port" --advertise "$me:$port" "$@"
}

alive() { kill -0 "$1" 2>/dev/null; }

clean_up() {
	trap '' INT TERM
	set +e # Nothing that fails here may cost the rest.
	local name pid log logs
	for name in "${!running[@]}"; do
		kill -KILL "${running[$name]}" 2>/dev/null || true
	done
	for pid in "${running[@]}"; do
		while alive "$pid"; do sleep 0.1; done
	done
	logs=("$work"/logs/*)
	for log in "${logs[@]}"; do
		local half=$((max_log_bytes / ${#logs[@]} / 2))
		if (($(wc -c <"$log") > 2 * half)); then
			head -c "$half" "$log" && printf '\n[...]\n' && tail -c "$half" "$log"
		else
			cat "$log"
		fi | gzip >"$out/${log##*/}.gz"
	done
	gzip -rq "$out/readings" || true
	rm -rf "$work"
}

web() { curl --silent --fail --noproxy '*' --max-time 20 "$@"; }
send() { web --retry 3 --upload-file "$1" "http://$reporter:$gather_port/results/${1##*/}" || say "could not send ${1##*/} to $reporter"; }
ask_for_start() { web --max-time 3 "http://$reporter:$gather_port/start"; }
readonly curl_refused=7

sleep_until() {
	local left=$(((start + $1) * 1000 - $(date +%s%3N)))
	((left > 0)) || return 0
	# The shell puts a signal off until a command in the foreground has ended, but not during a wait.
	sleep "$((left / 1000)).$(printf %03d $((left % 1000)))" &
	running[sleep]=$!
	wait $!
	unset 'running[sleep]'
}

start_nodes() {
	local i
	case $role in
	control)
		local peering=()
		((control_hosts == 1)) || peering=(--peers "$peers" --peer-listen "$bind:$peer_port" --peer-advertise "$me:$peer_port")
		launch_node control control "$control_port" "$index" "${peering[@]}" ;;
	capture)
		for i in "${!captures[@]}"; do
			[[ ${captures[i]%:*} == "$me" ]] || continue
			launch_node "capture$i" capture "${captures[i]##*:}" $((i % shards + i / shards)) --control "$control" --shard "$((i % shards))/$shards" \
				--disk "$capture_disk" ${capture_memory:+--memory "$capture_memory"}
		done ;;
	store)
		local first=$(((index - first_store) * stores_per_host))
		for ((i = first; i < first + stores_per_host && i < stores; i++)); do
			launch_node "store$i" store $((store_port + i - first)) $((i / stores_per_rack)) --control "$control" --rack "r$((i / stores_per_rack))"
			((i / stores_per_rack != 1)) || doomed+=("store$i")
		done ;;
	esac
}

# The reporter makes the ranges, and then names the second at which the load starts.
prepare() {
	launch gather "$binary" bench gather --listen "$bind:$gather_port" --dir "$work/gathered"
	launch prepare "$binary" bench prepare --control "$control" --stores "$stores" --ranges "$ranges"
	while alive "${running[prepare]}" && ((SECONDS < set_up)); do sleep 0.2; done
	grep '^split and scattered' "$work/logs/prepare.log" >&2 || {
		kill "${running[prepare]}" 2>/dev/null && sleep 1 # It then says what it was waiting for.
		die "the cluster is not ready after $SECONDS s: $(tail -n 2 "$work/logs/prepare.log")"
	}
	unset 'running[prepare]'
	local capture
	for capture in "${captures[@]}"; do
		until web --output /dev/null "http://$capture/healthz"; do
			((SECONDS < set_up)) || die "the capture node at $capture is not ready after $SECONDS s"
			sleep 0.2
		done
	done
	[[ ! $decision_log ]] || "$binary" decision-log "$decision_log" --control "$control" >&2
	# Generators need longer to connect and to learn the ranges of a larger cluster.
	echo $(($(date +%s) + 5 + stores / 40 + generators * ranges / 500000)) >"$work/start"
	mv "$work/start" "$work/gathered/start"
}

await_start() {
	local answered=0 status
	while true; do
		status=0
		start=$(ask_for_start) || status=$?
		[[ ! $start =~ ^[1-9][0-9]{9}$ ]] || return 0
		((!answered || status != curl_refused)) || die "$reporter has given up; its output says why"
		((status != 22)) || answered=1 # It is there, and has no start yet.
		((SECONDS < set_up + 30)) || die "$reporter has named no start after $SECONDS s"
		sleep 0.5
	done
}

launch_part() {
	local name=$1 verb=$2
	shift 2
	launch "$name" "$binary" bench "$verb" --control "$control" --start "$start" --duration "${duration}s" --give-up "${give_up}s" \
		--rate "$rate" --generators "$generators" --out "$out/results/$name.gz" "$@"
	parts+=("$name")
}

reader_name() { echo "${consumers[$1 / partitions]}$( ((partitions == 1)) || echo $(($1 % partitions)))"; }

start_parts() {
	local i reader
	[[ $me != "$reporter" ]] || launch_part watch watch
	for ((reader = 0; reader < ${#consumers[@]} * partitions; reader++)); do
		((index == first_consumer + reader % consumer_hosts)) || continue
		i=$((reader / partitions))
		local reading=()
		((partitions == 1)) || reading+=(--partition "$((reader % partitions))/$partitions")
		((!stall || i != ${#consumers[@]} - 1)) || reading+=(--stall "${window[stalled]}")
		launch_part "$(reader_name "$reader")" consume --name "${consumers[i]}" --grace "${grace_seconds}s" "${reading[@]}" \
			--capture "$(commas "${captures[@]}")" --prefer $((zones ? i * shards : (i / 2 + i % 2 * shards) % capture_nodes))
	done
	for ((i = 0; i < generators; i++)); do
		((index == first_load + i % load_hosts)) || continue
		local mischief=(--busy-retry "${busy_retry_ms}ms")
		[[ ! $commit ]] || mischief+=(--commit "$commit")
		((!stock)) || mischief+=(--stock)
		((!peak)) || mischief+=(--surge "${window[2x-peak]}=$((2 * peak))" --surge "${window[3x-peak]}=$((3 * peak))")
		((!overload)) || mischief+=(--surge "${window[overload]}=$((3 * rate / 2))")
		((!splits || i != 0)) || mischief+=(--splits "${window[splits]}")
		((!locks || i != generators - 1)) || mischief+=(--locks "${window[locks]}")
		launch_part "load$i" load --index "$i" "${mischief[@]}"
	done
}

# cpu_ticks prints this host's ticks so far: in all, idle, and stolen by its hypervisor.
cpu_ticks() { awk '/^cpu / { print $2+$3+$4+$5+$6+$7+$8+$9, $5+$6, $9 }' /proc/stat; }

# keep_readings writes down, every few seconds of the run, what the kernel has counted and the nodes' metrics.
keep_readings() {
	local second name
	for ((second = 0; second <= duration; second += reading_seconds)); do
		sleep_until "$second"
		{
			echo "@ $second $(date +%s%3N)"
			grep -hE '^(cpu |ctxt)' /proc/stat
			grep -h : /proc/net/dev
			cat /proc/diskstats
			# Each process that has used a second of CPU: its id, name, and ticks as user and as system.
			cat /proc/[0-9]*/stat 2>/dev/null | awk '$14 + $15 >= 100 { print "process", $1, $2, $14, $15 }'
		} >>"$out/readings/host.txt" || true
		for name in "${!nodes[@]}"; do
			{
				echo "@ $second $(date +%s%3N)"
				web --max-time 2 "http://${nodes[$name]}/metrics" | grep -E '^(rangefeed_|process_(cpu|resident)|go_goroutines)'
			} >>"$out/readings/$name.txt" &
		done
	done
	wait
}

has_oracle() { [[ $(web "http://$1:$control_port/metrics") == *$'\nrangefeed_control_oracle 1'* ]]; }
is_oracle() { [[ $role == control ]] && has_oracle "$me"; }

# lose PHASE NAME... kills those of this host's nodes when the phase begins.
lose() {
	local phase=$1 name after
	shift
	sleep_until "${from[$phase]}"
	for name; do
		[[ ${running[$name]-} ]] || continue
		kill -KILL "${running[$name]}" || true
		unset "running[$name]"
	done
	for ((after = 2; from[$phase] + after + profile_seconds <= until[$phase]; after += 2 * profile_seconds)); do
		take_profile "$phase+$after" $((from[$phase] + after))
	done
}

# The reporter names the zone for all hosts. If each looked for the oracle, a late one would find its successor.
lose_oracles_zone() {
	local zone name lost=()
	sleep_until $((from[lost-zone] - pause_seconds + 1))
	if [[ $me == "$reporter" ]]; then
		for zone in 0 1 2; do
			! has_oracle "${hosts[zone]}" || break
		done
		echo "$zone" >"$work/zone"
		mv "$work/zone" "$work/gathered/zone"
	fi
	((${#nodes[@]})) || return 0
	zone=$(web --retry 20 --retry-delay 1 --retry-all-errors "http://$reporter:$gather_port/zone") || die "$reporter has named no zone"
	for name in "${!zone_of[@]}"; do
		((zone_of[$name] != zone)) || lost+=("$name")
	done
	lose lost-zone "${lost[@]}"
}

# take_profile PHASE SECOND profiles from that second of the run on.
take_profile() {
	local port
	((profile)) || return 0
	sleep_until "$2"
	if ((index == first_store)); then port=$store_port
	elif ((index == first_capture)); then port=$capture_port
	elif [[ $role == control && ! $frozen ]]; then port=$control_port
	else return 0; fi
	web "http://$me:$port/debug/pprof/goroutine?debug=1" | gzip >"$out/$role-$1-goroutines.txt.gz" || say "got no goroutines"
	web --output "$out/$role-$1-cpu.pprof" "http://$me:$port/debug/pprof/profile?seconds=$profile_seconds" || say "got no profile"
}

# freeze PHASE PATTERN stops this host's matching processes for the length of a phase.
freeze() {
	local name pids=()
	for name in "${!running[@]}"; do
		[[ ! $name =~ $2 ]] || pids+=("${running[$name]}")
	done
	((${#pids[@]})) || return 0
	sleep_until "${from[$1]}"
	kill -STOP "${pids[@]}"
	sleep_until $((from[$1] + freeze_seconds))
	kill -CONT "${pids[@]}"
}

play_phases() {
	local i before
	sleep_until "${from[steady]}"
	before=$(cpu_ticks)
	sleep_until $((from[steady] + steady))
	steady_ticks="$before $(cpu_ticks)"
	take_profile steady $((from[steady] + steady))
	if ((peak)); then
		freeze freeze-one '^store0$'
		freeze freeze-all '^store'
	fi
	((!overload)) || take_profile overload $((from[after-overload] - profile_seconds))
	# Each node looks before any is frozen, or the successor would freeze too.
	if ((lost_oracle)) && sleep_until $((from[lost-oracle] - 2)) && is_oracle; then
		sleep_until "${from[lost-oracle]}"
		kill -STOP "${running[control]}"
		frozen=1
	fi
	if ((busy_control)) && [[ $role == control ]]; then
		sleep_until $((from[lost-oracle] + lost_oracle / 2))
		for ((i = 0; i < busy_control; i++)); do launch "busy$i" bash -c 'while :; do :; done'; done
	fi
	((!lost_rack)) || lose lost-rack "${doomed[@]}"
	((!lost_zone)) || lose_oracles_zone
	sleep_until "$duration"
}

send_results() {
	local name crashed=()
	for name in "${!running[@]}"; do
		[[ " readings ${parts[*]} " == *" $name "* ]] || alive "${running[$name]}" || crashed+=("$name")
	done
	echo "$me $role $steady_ticks ${crashed[*]}" >"$work/host$index.txt"
	send "$work/host$index.txt"
	for name in "${parts[@]}"; do
		while alive "${running[$name]}" && (($(date +%s) < results_due)); do sleep 0.2; done
	done
	for name in "${parts[@]}"; do
		kill "${running[$name]}" 2>/dev/null || true # It then writes what it has.
	done
	for name in "${parts[@]}"; do
		while alive "${running[$name]}" && (($(date +%s) < results_due + 10)); do sleep 0.2; done
		alive "${running[$name]}" || unset "running[$name]"
		send "$out/results/$name.gz"
	done
}

describe_hosts() {
	awk '{
		all = $6 - $3; idle = 100 * ($7 - $4) / all; stolen = 100 * ($8 - $5) / all
		if (!n[$2]++ || idle < least[$2]) { least[$2] = idle; busiest[$2] = $1 }
		if (n[$2] == 1 || stolen > most[$2]) { most[$2] = stolen; poorest[$2] = $1 }
		sum[$2] += idle
		for (i = 9; i <= NF; i++) print "CRASHED: " $i " on " $1
	} END {
		for (r in n) printf "%-8s hosts: %3d, idle while steady %.0f%%, least %.0f%% (%s), most stolen %.0f%% (%s)\n",
			r, n[r], sum[r] / n[r], least[r], busiest[r], most[r], poorest[r]
	}' "$@" </dev/null | sort
}

report() {
	local results=$work/gathered/results files name windows=() status=0
	local wanted=$((generators + ${#consumers[@]} * partitions + 1 + ${#hosts[@]}))
	until files=("$results"/*) && ((${#files[@]} >= wanted || $(date +%s) > results_due + 20)); do sleep 0.2; done
	for name in warm-up steady profiled stalled catching-up overload after-overload after-locks "${overloads[@]}" "${overloads[@]/#/after-}" lost-oracle lost-rack lost-zone; do # The generators name the other windows.
		[[ ! ${window[$name]-} ]] || windows+=(--window "$name=${window[$name]}")
	done
	{
		"$binary" bench merge "$results"/*.gz "${windows[@]}" --json --plot "$out/lag.svg" 2>&1 >"$work/report.json" \
			--cluster "$stores stores in $racks racks, $ranges ranges, $capture_nodes capture nodes, $generators generators, ${#hosts[@]} hosts" || status=$?
		echo
		describe_hosts "$results"/host*.txt
		for name in watch $(for ((i = 0; i < ${#consumers[@]} * partitions; i++)); do reader_name "$i"; done); do
			[[ -e $results/$name.gz ]] || { echo "MISSING: the results of $name"; status=1; }
		done
		((${#files[@]} >= wanted)) || echo "MISSING: $((wanted - ${#files[@]})) of $wanted files never arrived"
	} >"$out/summary.txt"
	gzip <"$work/report.json" >"$out/report.json.gz"
	cat "$out/summary.txt"
	! grep -q ^CRASHED "$out/summary.txt" && ((status == 0))
}

# The nodes must serve until the last consumer is done, which is when the reporter goes away.
await_end() {
	local status=0
	while ((status != curl_refused && $(date +%s) < results_due + merge_seconds)); do
		sleep 1
		status=0
		ask_for_start >/dev/null || status=$?
	done
}

main() {
	read_arguments "$@"
	lay_out
	plan_phases
	local i
	index=-1
	for i in "${!hosts[@]}"; do
		[[ ${hosts[i]} != "$me" ]] || index=$i
		((!show)) || echo "${hosts[i]} $(role_of "$i")"
	done
	if ((show)); then
		echo "$ranges ranges, $rate commits/s from $generators generators for $duration s; $reporter prints the summary"
		return
	fi
	((index >= 0)) || die "--me is not in --hosts"
	[[ -x $binary ]] || die "$binary is not a program; run make build, or give --binary"
	command -v curl >/dev/null || die "curl is needed"
	role=$(role_of "$index")
	bind=0.0.0.0
	[[ $me != 127.* ]] || bind=$me # Loopback addresses stand for hosts on one machine.

	shopt -s nullglob
	declare -gA running=() nodes=() zone_of=()
	parts=() doomed=() frozen=''
	[[ ! -e $out/results ]] || die "$out has the results of another run; move them, or give another --out"
	mkdir -p "$data" "$out/results" "$out/readings"
	work=$(mktemp -d "$data/bench.XXXXXX")
	mkdir "$work/logs" "$work/gathered"
	trap clean_up EXIT
	trap 'exit 130' INT TERM

	start_nodes
	[[ $me != "$reporter" ]] || prepare
	await_start
	[[ $me != "$reporter" ]] || say "set up in $SECONDS s; the load starts at $(date -d "@$start" +%T) and lasts $duration s"
	results_due=$((start + duration + grace_seconds + give_up))
	start_parts
	launch readings keep_readings
	play_phases
	send_results
	if [[ $me == "$reporter" ]]; then report; else await_end; fi
}

main "$@"
