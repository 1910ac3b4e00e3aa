# Alert rules for Prometheus. Name this file under `rule_files`.
groups:
  - name: kiln
    rules:
      - alert: KilnNotScraped
        expr: up{job="kiln"} == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Prometheus cannot scrape `kiln web`, so no other alert of Kiln can fire.

      - alert: KilnUnreachable
        expr: kiln_up == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No shard's leader answers. `kiln status` says which nodes to start.

      - alert: KilnUnavailable
        expr: kiln_health{state="unavailable"} == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Some jobs cannot go on, or some objects cannot be read. `kiln status` says why.

      - alert: KilnDegraded
        expr: kiln_health{state="degraded"} == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The farm has less redundancy or capacity than it should. `kiln status` says why.

      - alert: KilnPacksNotRepaired
        expr: kiln_packs_in_repair > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: Some packs have lacked a copy for half an hour. Check that other nodes have room.

      - alert: KilnStoreNearlyFull
        expr: sum without (node) (kiln_store_copies_bytes) > 4 * sum without (node) (kiln_store_room_bytes)
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Copies take over four fifths of their room. Add nodes, raise `disk_bytes` or unpin.

      - alert: KilnCommitsSlow
        expr: histogram_quantile(0.9, rate(kiln_commit_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: A tenth of the commits of shard {{ $labels.shard }} take over 250 ms. Check its replicas' disks and links.

      - alert: KilnQueueLong
        expr: histogram_quantile(0.5, sum without (shard) (rate(kiln_task_queue_seconds_bucket[10m]))) > 60
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: Most tasks wait over a minute for a slot. Add nodes.

      - alert: KilnPoolNotGrowing
        expr: kiln_pool_wanted_nodes > 0 and kiln_pool_nodes == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Tasks wait for the pool {{ $labels.pool }}, which has no nodes. Check its autoscaler and its token.

      - alert: KilnPoolTokenEnding
        expr: kiln_pool_token_expiry_timestamp_seconds - time() < 3 * 86400 or kiln_pool_token_joins_left == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The token of the pool {{ $labels.pool }} is used up, or ends within three days. Run `kiln cluster add-pool` again.

      - alert: KilnQuotaNearlyFull
        expr: kiln_user_stored_bytes > 0.9 * kiln_user_quota_bytes
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: User {{ $labels.user }} has used nine tenths of their quota. Unpin, delete jobs or raise it with `kiln quota`.

      - alert: KilnCredentialExpires
        expr: (kiln_user_credential_expiry_timestamp_seconds or kiln_node_credential_expiry_timestamp_seconds) < time() + 14 * 86400 > time()
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The credential of {{ $labels.user }}{{ $labels.node }} expires within two weeks. Run `kiln cluster renew`.
