-- Decides which nodes get requests, and closes the connections of a failed node, because an SDK needs 30 s or more to
-- notice a silent one by itself. deploy/README.md explains the rules.
--
-- HAProxy's own checks cannot do this. Each needs a new connection within a fixed timeout, so all of them fail when a
-- failed node's clients reconnect and congest the network. They also stop in an old process after a reload.

local PROBE_SOCKET = "unix@" .. os.getenv("PROBE_SOCKET")

local PROBE_INTERVAL_MS = 250
local PROBE_TIMEOUT_MS = 2000
local PROBES_PER_NODE = PROBE_TIMEOUT_MS // PROBE_INTERVAL_MS

-- HAProxy counts two file descriptors for a connection. A probe has three: both ends of PROBE_SOCKET, and one to its node.
local PROBE_CONNECTIONS_PER_NODE = PROBES_PER_NODE * 3 // 2
-- Streams can take this share of the clients' connections. The rest is for checkpoint requests.
local STREAM_SHARE = 0.9

-- Silence is counted in polls, so that a pause of HAProxy itself does not count.
local POLL_INTERVAL_MS = 50
-- The longest time between two answers of a node that has no delay.
local NORMAL_GAP_POLLS = 6
-- A node has failed after this silence, plus DELAY_FACTOR times the median of its peers' recent delays.
-- Raise it if single nodes pause for a second. The clients of a failed node then wait longer.
local FAILED_POLLS = 24
local DELAY_FACTOR = 3
-- A delay is forgotten with a half-life of about one second, starting from MAX_PAST_DELAY_POLLS at most.
local DELAY_DECAY = 0.966
local MAX_PAST_DELAY_POLLS = 40
-- After this silence a node gets no new requests, even if most of its peers are silent too.
local ABSENT_POLLS = 200
-- A node that has lost its cluster must learn within a second that its peers are silent.
local COUNTED_READY_POLLS = 12

-- A node compiles its code for clients only once it serves some, however long it has been running. Its weight rises from
-- COLD_WEIGHT to FULL_WEIGHT as it reaches WARM_SHARE of the mean node's streams.
local COLD_WEIGHT = 25
local FULL_WEIGHT = 100
local WARM_SHARE = 0.05
-- Each second, the count of a node's streams moves this far toward the actual count, so one burst cannot raise its weight.
local WARM_UP_RATE = 0.05

local nodes = {}
local ready_node_count = 0
local max_connections

local function get_time_ms()
  local now = core.now()
  return now.sec * 1000 + now.usec // 1000
end

-- The values 1 to 4 of bc_err are limits of sockets and buffers, and 7 to 10 those of local ports.
local function has_local_error(response)
  local code = tonumber(response:match("\r\nx%-connection%-error: (%d+)") or 0)
  return (code >= 1 and code <= 4) or (code >= 7 and code <= 10)
end

local function probe_node(node)
  local socket = core.tcp()
  socket:settimeout(PROBE_TIMEOUT_MS / 1000)
  local request = "GET /probes/readiness?readyNodes=%d HTTP/1.1\r\nHost: %s\r\nConnection: close\r\n\r\n"
  local is_connected = socket:connect(PROBE_SOCKET)
  local response = is_connected and socket:send(request:format(ready_node_count, node.name)) and socket:receive("*a")
  socket:close()
  local status = (response or ""):match("^HTTP/1.1 (%d+)")
  if status and response:find("\r\nx-sync-node:", 1, true) then
    node.is_ready, node.is_refused, node.silent_polls = status == "200", false, 0
  elseif not is_connected or has_local_error(response or "") then
    -- The probe never left HAProxy, so the node's silence is no evidence against it. A failed node stays failed.
    node.silent_polls = node.has_failed and node.silent_polls or 0
  elseif status == "503" then
    -- HAProxy generated this response, because the connection or its TLS handshake was refused.
    node.is_refused = true
  end
end

-- An old process exits only when none of its sockets is open.
local function is_process_finished()
  return core.frontends.clients:get_stats().scur == 0 and core.get_info().Stopping == 1
end

-- Several of these tasks share one node's schedule. A probe that waits for a retransmission therefore does not delay
-- the next one, which uses another connection, and a late answer still counts.
local function run_probes(node)
  while not is_process_finished() do
    local now_ms = get_time_ms()
    local start_ms = math.min(math.max(now_ms, node.next_probe_ms), now_ms + PROBE_TIMEOUT_MS)
    node.next_probe_ms = start_ms + PROBE_INTERVAL_MS
    core.msleep(math.max(1, start_ms - now_ms))
    probe_node(node)
  end
end

-- Advances every node by one poll, and returns the silence in polls after which a node has failed.
local function advance_nodes()
  local delays, ready_count = {}, 0
  for _, node in ipairs(nodes) do
    node.silent_polls = node.silent_polls + 1
    node.delay_polls =
      math.max(node.silent_polls - NORMAL_GAP_POLLS, math.min(node.delay_polls, MAX_PAST_DELAY_POLLS) * DELAY_DECAY)
    table.insert(delays, node.delay_polls)
    if node.is_ready and not node.is_refused and node.silent_polls <= COUNTED_READY_POLLS then
      ready_count = ready_count + 1
    end
  end
  ready_node_count = ready_count
  table.sort(delays)
  -- More than half of a silent node's peers have this delay or less.
  return FAILED_POLLS + DELAY_FACTOR * delays[(#delays + 1) // 2]
end

-- Returns the suffix of the server's method check_force_*. A node in the state nolb gets no new streams.
local function select_state(node)
  if node.is_refused or node.has_failed or node.silent_polls >= ABSENT_POLLS then
    return "down"
  end
  return node.is_ready and "up" or "nolb"
end

local function update_servers()
  local failed_polls = advance_nodes()
  local has_up_node = false
  for _, node in ipairs(nodes) do
    -- A refusal is no effect of congestion. The connections that are left by then have lost their FIN or RST.
    node.has_failed = node.silent_polls > FAILED_POLLS
      and (node.has_failed or node.is_refused or node.silent_polls > failed_polls)
    has_up_node = has_up_node or select_state(node) == "up"
  end
  for _, node in ipairs(nodes) do
    -- If no node is ready, the fault may be in the probes, so HAProxy tries all nodes.
    local state = has_up_node and select_state(node) or "up"
    for _, backend_name in ipairs({ "streams", "requests" }) do
      local server = core.backends[backend_name].servers[node.name]
      server["check_force_" .. state](server)
      -- Closing a connection helps its client only if another node can take it.
      if node.has_failed and ready_node_count > 0 then
        server:shut_sess()
      end
    end
  end
end

local function update_weights()
  local servers, total_count = core.backends.streams.servers, 0
  for _, node in ipairs(nodes) do
    local count = servers[node.name]:get_stats().scur
    node.stream_count = math.min(count, node.stream_count + WARM_UP_RATE * (count - node.stream_count))
    total_count = total_count + count
  end
  local warm_count = WARM_SHARE * total_count / #nodes
  for _, node in ipairs(nodes) do
    local warmth = node.stream_count >= warm_count and 1 or node.stream_count / warm_count
    local weight = math.floor(COLD_WEIGHT + (FULL_WEIGHT - COLD_WEIGHT) * warmth)
    if weight ~= servers[node.name]:get_weight() then
      servers[node.name]:set_weight(tostring(weight))
    end
  end
end

-- Clients cannot take a probe's connection, and streams cannot take a checkpoint request's. Only a request can set a
-- variable, so each probe does.
core.register_action("set_limits", { "http-req" }, function(txn)
  max_connections = max_connections or core.get_info().Maxconn - PROBE_CONNECTIONS_PER_NODE * #nodes
  txn:set_var("proc.max_connections", max_connections)
  txn:set_var("proc.max_streams", math.floor(STREAM_SHARE * max_connections))
end)

core.register_init(function()
  for name in pairs(core.backends.streams.servers) do
    table.insert(
      nodes,
      { name = name, is_ready = true, silent_polls = 0, delay_polls = 0, next_probe_ms = 0, stream_count = 0 }
    )
  end
  for _, node in ipairs(nodes) do
    for _ = 1, PROBES_PER_NODE do
      core.register_task(function()
        run_probes(node)
      end)
    end
  end
  core.register_task(function()
    while true do
      core.msleep(POLL_INTERVAL_MS)
      update_servers()
    end
  end)
  core.register_task(function()
    while true do
      core.msleep(1000)
      update_weights()
    end
  end)
end)
