# Two watchers for each relay
