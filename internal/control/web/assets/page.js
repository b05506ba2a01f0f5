// Asks for the overview every second and draws it.
import { drawChart } from "./chart.js";
import { bytes, count, duration, element, tone } from "./format.js";
import { Keyspace } from "./keyspace.js";

const refreshMs = 1000, timeoutMs = 5000;
const mostStoresInFull = 36;

const $ = id => document.getElementById(id);
const keyspace = new Keyspace($("map"), $("map-legend"), $("map-note"));

function drawVerdict(state, { tone, headline, detail }) {
  $("state").textContent = state.text;
  $("state").className = `pill ${state.tone}`;
  $("verdict").className = tone;
  $("headline").textContent = headline;
  $("detail").textContent = detail;
}

function drawTiles(o) {
  const tile = (name, value, note, tone = "") =>
    element("div", `tile ${tone}`, element("small", "", name), element("b", "", value), element("small", "", note));
  const lags = o.history.map(h => h.capture_ms).filter(ms => ms != null), lag = o.history.at(-1)?.capture_ms;
  const up = o.stores.filter(s => s.up).length;
  $("tiles").replaceChildren(
    lag == null ? tile("Checkpoint lag", "–", "no capture node is up")
      : tile("Checkpoint lag", duration(lag), o.lag ? `last 10 s: ${o.lag}` : `worst on the chart: ${duration(Math.max(...lags))}`, tone(lag)),
    tile("Changes checkpointed a second", count(o.changes_per_second), `${count(o.stores.reduce((n, s) => n + s.requests_per_second, 0))} requests a second`),
    tile("Ranges with a leader", count(Math.max(0, o.ranges - o.leaderless)), `of ${count(o.ranges)}; ${count(o.under_replicated)} under-replicated`,
      o.leaderless ? "bad" : o.under_replicated ? "slow" : ""),
    tile("Stores up", `${up} of ${o.stores.length}`, `in ${o.racks < 3 ? "only " : ""}${o.racks} rack${o.racks === 1 ? "" : "s"}`,
      up < o.stores.length || o.racks < 3 ? "slow" : ""),
    tile("History kept", o.history_ms == null ? "all" : duration(o.history_ms), "how far back a feed can resume"));
}

function drawStores(stores) {
  const chip = s => {
    const bar = element("div", "bar");
    bar.style.setProperty("--share", `${100 * s.leaders / Math.max(s.replicas, 1)}%`);
    const active = s.state === "active" && !s.evacuated, state = active ? duration(s.lag_ms) : s.state === "active" ? "evacuated" : s.state;
    const e = element("div", `store ${!s.up ? "bad" : active ? tone(s.lag_ms) : s.state === "slow" ? "slow" : "other"}`,
      element("span", "", state), element("b", "", s.id), element("small", "", `leads ${count(s.leaders)} of ${count(s.replicas)}`), bar);
    e.title = `Store ${s.id} at ${s.address}: ${state}, leads ${count(s.leaders)} of ${count(s.replicas)}`;
    return e;
  };
  const racks = [...Map.groupBy(stores, s => (s.zone ? `${s.zone} / ` : "") + (s.rack || "no rack"))].sort(([a], [b]) => a.localeCompare(b, "en", { numeric: true }));
  $("racks").className = stores.length > mostStoresInFull ? "dense" : "";
  $("racks").replaceChildren(...racks.map(([name, members]) =>
    element("div", "rack", element("small", "", name), element("div", "", ...members.map(chip)))));
}

const cell = (tone, ...children) => element("td", tone, ...children);
const titled = (name, note) => cell("", element("b", "", name), element("small", "", note));

function drawTable(table, headings, rows, whenEmpty) {
  if (rows.length === 0) return table.replaceChildren(element("tr", "", element("th", "", whenEmpty)));
  table.replaceChildren(
    element("tr", "", ...headings.map(h => element("th", "", h))),
    ...rows.map(row => element("tr", "", ...row.map(c => c instanceof Node ? c : cell("", c)))));
}

const captureRow = c => [
  titled(c.address, c.shard === "0/1" ? "" : `shard ${c.shard}`),
  c.up && c.lag_ms != null ? cell(tone(c.lag_ms), duration(c.lag_ms)) : cell(c.up ? "slow" : "bad", c.up ? "starting" : "down"),
  ...[count(c.changes_per_second), bytes(c.memory_bytes), bytes(c.disk_bytes)].map(figure => c.up ? figure : "–"),
];

const zoneRow = z => [titled(z.name, ""), count(z.leaders), cell(z.down ? "bad" : z.loss_survived ? "" : "slow", z.text)];

const waitSteps = ["fence", "stamps", "quorum", "lock", "stream", "leader"];

function waitRow({ address, waits }) {
  const total = Object.values(waits.seconds).reduce((sum, s) => sum + s, 0);
  return [
    titled(address, ""),
    ...waitSteps.map(step => `${Math.round(100 * waits.seconds[step] / total)}%`),
    `${duration(Math.round(1000 * waits.longest_seconds))}, for store ${waits.longest_store} (${waits.longest_step})`,
  ];
}

const buildRow = b => [
  titled(b.release || "an earlier release", `${count(b.nodes.length)} node${b.nodes.length === 1 ? "" : "s"}`),
  b.newest_version, b.nodes.slice(0, mostStoresInFull).join(", ") + (b.nodes.length > mostStoresInFull ? " and more; see “rangefeed upgrade status”" : ""),
];

const consumerRow = c => [
  titled(c.name || "unnamed", c.feeds > 0 ? (c.name ? "" : c.address) : c.sink && c.sink !== c.name ? `of sink ${c.sink}` : "not connected"),
  cell(c.tone ?? tone(c.lag_ms), duration(c.lag_ms)),
  c.feeds === 0 ? "–" : bytes(c.backlog_bytes),
  c.feeds === 0 ? "–" : c.catch_up_ms == null ? cell("slow", "not gaining") : c.catch_up_ms === 0 ? "caught up" : duration(c.catch_up_ms),
  c.above_horizon_ms == null ? "no horizon yet" : c.above_horizon_ms < 0 ? cell("bad", "too old")
    : c.above_horizon_ms < 1000 && c.hold_ms > 0 ? cell("slow", "holding it") : duration(c.above_horizon_ms),
  c.hold_ms == null ? "none" : c.hold_ms <= 0 ? cell("bad", "lapsed") : `${duration(c.hold_ms)} left`,
];

function sinkRow(s) {
  const event = (ageMs, text) => element("div", "", text, element("small", "", `${duration(ageMs)} ago`));
  const problems = [];
  if (s.error) problems.push(event(s.error_age_ms, s.error));
  if (s.dead_letters > 0) problems.push(element("div", "slow", `Dead letters outstanding: ${count(s.dead_letters)}`));
  return [
    titled(s.name, `${s.kind} on ${s.host}`),
    cell(s.tone, s.state, ...(s.activity ? [element("small", "", s.activity)] : [])),
    s.lag_ms == null ? "–" : cell(s.lag_tone, duration(s.lag_ms)),
    s.lag_ms == null ? "–" : duration(s.interval_ms),
    count(s.changes_per_second),
    problems.length === 0 ? "none" : cell(s.state === "failed" || s.state === "retrying" ? s.tone : "", ...problems),
  ];
}

// A table of strains has a card of its own, which shows only while there are some.
function drawStrains(table, headings, { worst, more }, subject) {
  table.parentElement.hidden = worst.length === 0;
  drawTable(table, headings, worst.map(s => [subject(s), count(s.per_second), titled(s.store, s.address)]), "");
  if (more > 0) table.append(element("tr", "", element("th", "", `and ${count(more)} more, none worse`)));
}

function drawStandouts(table, all) {
  const shown = 5;
  table.parentElement.hidden = all.length === 0;
  drawTable(table, ["Store", "How"], all.slice(0, shown).map(s => [titled(s.store, s.address), cell("", ...s.signs.map(sign => element("div", "", sign)))]), "");
  if (all.length > shown) table.append(element("tr", "", element("th", "", `and ${count(all.length - shown)} more, none worse`)));
}

function draw(o) {
  drawVerdict(o.ready ? { text: "ready", tone: "good" } : { text: "not ready", tone: "slow" }, o.verdict);
  $("facts").textContent = o.oracle ? `oracle ${o.oracle}` : "no oracle";
  drawStrains($("hot-keys"), ["Key", "Conflicts/s", "Store"], o.hot_keys,
    s => titled(s.what || "Not shown to a monitor", s.range ? `range ${s.range}` : ""));
  drawStrains($("refusing"), ["Main reason", "Refusals/s", "Store"], o.refusing, s => s.what);
  drawStrains($("hot-ranges"), ["Range", "Requests/s", "Store"], o.hot_ranges, s => titled(s.range, s.what));
  drawStandouts($("standouts"), o.standouts ?? []);
  drawTiles(o);
  drawChart($("chart"), $("chart-legend"), o.history, o.at);
  keyspace.draw(o.cells);
  $("zones").parentElement.hidden = o.zones.length === 0;
  drawTable($("zones"), ["Zone", "Leaders", "State"], o.zones.map(zoneRow), "");
  drawStores(o.stores);
  drawTable($("waits"), ["Capture node", "Next fence", "Stamps", "Quorum", "Lock", "Stream", "New leader", "Longest wait"],
    o.captures.filter(c => c.waits).map(waitRow), "No capture node has made a checkpoint in the last ten seconds.");
  drawTable($("captures"), ["Address", "Lag", "Changes/s", "Memory", "Disk"], o.captures.map(captureRow),
    "None has reported. Start one with “rangefeed capture”.");
  drawTable($("consumers"), ["Name", "Lag", "Backlog", "Time to catch up", "Above the horizon", "Hold"], o.consumers.map(consumerRow),
    "None yet. Try “rangefeed tail”.");
  drawTable($("sinks"), ["Name", "State", "Lag", "Commits every", "Changes/s", "Last error"], o.sinks.map(sinkRow), "None yet. Try “rangefeed sink”.");
  $("cluster-version").textContent = `the cluster has version ${o.cluster_version}`;
  drawTable($("builds"), ["Release", "Supports up to version", "Nodes"], (o.builds ?? []).map(buildRow), "None has reported.");
}

async function refresh() {
  let overview;
  try {
    const reply = await fetch("/overview", { signal: AbortSignal.timeout(timeoutMs) });
    const body = await reply.json();
    if (!reply.ok) throw new Error(body.error.message);
    overview = body;
  } catch (err) {
    drawVerdict({ text: "no contact", tone: "bad" }, {
      tone: "bad", headline: "This control node is not answering.",
      detail: `What is shown below is old. Every control node serves this page, so try another. (${err.message})`,
    });
  }
  document.body.classList.toggle("stale", !overview);
  setTimeout(refresh, refreshMs);
  if (overview) draw(overview);
}

refresh();
