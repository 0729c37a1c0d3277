# Prometheus alert rules, for a scrape job named `meshline`. Each has a section in docs/operate/runbook.md.
# One relay or link down is only a warning, since calls route round it; what callers feel is a page.
groups:
  - name: meshline
    rules:
      - alert: MeshlineRelayDown
        expr: up{job="meshline"} == 0 or (meshline_ready == 0 unless meshline_draining == 1)
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} takes no calls" }

      - alert: MeshlineLinkDown
        expr: meshline_link_up == 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "The link from {{ $labels.instance }} to {{ $labels.to }} is down" }

      - alert: MeshlineNearlyFull
        expr: meshline_reserved_ratio > 0.85
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $value | humanizePercentage }} of the capacity at {{ $labels.instance }} is reserved" }

      - alert: MeshlineRefusingCalls
        expr: >
          rate(meshline_relay_refused_total[5m])
            / (rate(meshline_relay_refused_total[5m]) + rate(meshline_relay_admitted_total[5m])) > 0.01
        for: 5m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} refuses {{ $value | humanizePercentage }} of new calls" }

      # Polls for a dead voter are stranded too: up to 12 a second.
      - alert: MeshlineDroppingMedia
        expr: >
          (rate(meshline_relay_late_total[2m]) + clamp_min(rate(meshline_relay_stranded_total[2m]) - 12, 0))
            / (rate(meshline_relay_forwarded_total[2m]) + rate(meshline_relay_delivered_total[2m]) + 1) > 0.005
        for: 3m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} drops {{ $value | humanizePercentage }} of its media" }

      # The main number: of the calls that a failure hit, the share that stayed usable. They count legs, and under 20 calls say little.
      - alert: MeshlineFailuresAreFelt
        expr: >
          sum(increase(meshline_calls_hit_usable_total[15m])) / sum(increase(meshline_calls_hit_total[15m])) < 0.95
            and sum(increase(meshline_calls_hit_total[15m])) >= 40
        labels: { severity: page }
        annotations: { summary: "Only {{ $value | humanizePercentage }} of the calls that failures hit stayed usable" }

      - alert: MeshlineRelayOverloaded
        expr: rate(meshline_socket_overflows_total[2m]) > 0 or max without (lane) (meshline_lane_overloaded) > 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} does not read its sockets in time" }

      - alert: MeshlineMailboxFailing
        expr: >
          rate(meshline_mailbox_unanswered_total[2m]) + rate(meshline_mailbox_rejected_total[2m])
            > 0.05 * (rate(meshline_mailbox_stored_total[2m]) + rate(meshline_mailbox_fetches_total[2m]))
        for: 3m
        labels: { severity: page }
        annotations: { summary: "Cell {{ $labels.cell }} fails requests from {{ $labels.instance }}" }

      # A proxy of an earlier version has only its counters.
      - alert: MeshlineMailboxUnreachable
        expr: >
          max by (cell) (meshline_mailbox_proxy) == 0
            unless on (cell) (meshline_mailbox_stored_total unless on (instance) meshline_mailbox_proxy)
        for: 1m
        labels: { severity: page }
        annotations: { summary: "No proxy of cell {{ $labels.cell }} is ready" }

      - alert: MeshlineCellDown
        expr: min by (cell) (meshline_mailbox_down) == 1
        for: 1m
        labels: { severity: page }
        annotations: { summary: "Cell {{ $labels.cell }} answers no caller" }

      # Before a cell's first loss each proxy judges it by its own clock, so it takes most of those that it answers.
      - alert: MeshlineCellInDoubt
        expr: >
          max by (cell) (meshline_mailbox_in_doubt unless meshline_mailbox_had_loss == 0) == 1
            or avg by (cell) (meshline_mailbox_in_doubt and meshline_mailbox_down == 0) > 0.5
        labels: { severity: page }
        annotations: { summary: "Cell {{ $labels.cell }} may have lost mail, and acknowledges none until it is renewed" }

      - alert: MeshlineTokensUndated
        expr: sum by (cell) (increase(meshline_mailbox_undated_total[10m])) > 0
        labels: { severity: warning }
        annotations: { summary: "Cell {{ $labels.cell }} can't acknowledge mail whose tokens have no `since`" }

      # The cell serves with one store out, but then has none to spare.
      - alert: MeshlineStoreOut
        expr: min by (cell) (meshline_mailbox_stores_out) > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Stores of cell {{ $labels.cell }} that do not serve: {{ $value }}" }

      - alert: MeshlineReloadRejected
        expr: meshline_reload_rejected == 1
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} refuses its files, and may not start again with them" }

      - alert: MeshlineDirectoryBehind
        expr: meshline_directory_serial < scalar(max(meshline_directory_serial))
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} does not have the newest directory in force" }

      - alert: MeshlineDirectoryForged
        expr: increase(meshline_directory_forged_total[10m]) > 0
        labels: { severity: warning }
        annotations: { summary: "A neighbour offered {{ $labels.instance }} a directory that no publisher signed" }

      - alert: MeshlineSecretsDisagree
        expr: rate(meshline_relay_bad_tickets_total[10m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} can't open the tickets of other relays" }

      - alert: MeshlineRecordsLost
        expr: increase(meshline_records_unwritten_total[10m]) > 0
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} can't keep its call records on disk" }

      - alert: MeshlineFloatingUnserved
        expr: meshline_floating_without_holder > 0 and meshline_ready == 1
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} knows of no holder for {{ $value }} floating addresses" }

      - alert: MeshlineFloatingAtRisk
        expr: meshline_floating_without_heir + meshline_floating_silent_routers + meshline_floating_problem > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Stock clients would not outlive {{ $labels.instance }}" }

      # An upgrade moves each address twice, so up to six leases end at one relay.
      - alert: MeshlineFloatingUnsteady
        expr: increase(meshline_floating_lapses_total[15m]) > 12
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} keeps losing its floating addresses" }
