-- Closes the connections of a node that fails its checks, but only while other nodes can take its clients.
-- An SDK needs 30 s or more to notice a silent node by itself. docs/load-balancer.md explains the rule.
--
-- After a reload, the old process keeps its connections but stops its checks. The script therefore reads the results
-- from STATUS_SOCKET, on which the newest process listens, and so works in the old processes too.

local STATUS_SOCKET = "unix@" .. os.getenv("STATUS_SOCKET")

-- Time is counted in polls, so that a pause of HAProxy itself does not count.
local POLL_INTERVAL_MS = 50
-- Exceeds `timeout connect`, so that a request that was still connecting to the failed node has moved to another one.
local CLOSE_DELAY_POLLS = 8
-- When all nodes resume after a pause, the first ones to answer must not cause the last one to lose its clients.
local STABLE_POLLS = 40

-- The one-based indexes of svname, status and check_status in the CSV of `show stat`, which never change.
local NAME_INDEX, STATUS_INDEX, CHECK_STATUS_INDEX = 2, 18, 37

-- Returns the rows of the servers of the backend `streams`, or no row if the socket does not answer.
local function read_server_rows()
  local socket = core.tcp()
  socket:settimeout(1)
  local response = socket:connect(STATUS_SOCKET) and socket:send("show stat streams 4 -1\n") and socket:receive("*a")
  socket:close()
  local rows = {}
  for line in (response or ""):gmatch("\n(streams,[^\n]+)") do
    table.insert(rows, core.tokenize(line, ","))
  end
  return rows
end

-- Returns each node of `rows` by its name, with the number of consecutive polls in which it was down or had answered.
local function count_polls(previous_nodes, rows)
  local nodes = {}
  for _, row in ipairs(rows) do
    local previous = previous_nodes[row[NAME_INDEX]] or { down_polls = 0, answered_polls = 0 }
    -- L7OK is the answer 200 and L7OKC any other. Either has the prefix "* " while the next check runs.
    local has_answered = row[CHECK_STATUS_INDEX]:find("L7OK") ~= nil
    local is_down = row[STATUS_INDEX] == "DOWN" and not has_answered
    nodes[row[NAME_INDEX]] = {
      is_ready = row[STATUS_INDEX] == "UP",
      down_polls = is_down and previous.down_polls + 1 or 0,
      answered_polls = has_answered and previous.answered_polls + 1 or 0,
    }
  end
  return nodes
end

-- Returns true if more than half of a failed node's peers have answered for STABLE_POLLS, and one of those is ready.
local function can_take_clients(nodes)
  local peer_count, stable_count, has_ready_node = -1, 0, false
  for _, node in pairs(nodes) do
    peer_count = peer_count + 1
    if node.answered_polls >= STABLE_POLLS then
      stable_count = stable_count + 1
      has_ready_node = has_ready_node or node.is_ready
    end
  end
  return has_ready_node and 2 * stable_count > peer_count
end

local function close_connections(node_name)
  for _, backend in pairs(core.backends) do
    local server = backend.servers[node_name]
    if server then
      server:shut_sess()
    end
  end
end

core.register_task(function()
  local nodes = {}
  while true do
    core.msleep(POLL_INTERVAL_MS)
    nodes = count_polls(nodes, read_server_rows())
    if can_take_clients(nodes) then
      for name, node in pairs(nodes) do
        if node.down_polls >= CLOSE_DELAY_POLLS then
          close_connections(name)
        end
      end
    end
  end
end)
