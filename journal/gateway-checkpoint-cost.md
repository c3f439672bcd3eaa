# The CPU cost of one checkpoint on a gateway
