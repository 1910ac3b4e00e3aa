# Each alert stays quiet for its time, and then fires for only the series that it should.
# `cargo xtask test` runs this with `promtool test rules`.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="kiln"}', values: '0+0x60' }
      - { series: 'up{job="other"}', values: '0+0x60' }
    alert_rule_test:
      - { alertname: KilnNotScraped, eval_time: 4m }
      - alertname: KilnNotScraped
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning, job: "kiln" }
            exp_annotations:
              summary: Prometheus cannot scrape `kiln web`, so no other alert of Kiln can fire.

  - interval: 1m
    input_series:
      - { series: 'kiln_up', values: '0+0x60' }
    alert_rule_test:
      - { alertname: KilnUnreachable, eval_time: 0m }
      - alertname: KilnUnreachable
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: No shard's leader answers. `kiln status` says which nodes to start.

  - interval: 1m
    input_series:
      - { series: 'kiln_health{state="unavailable"}', values: '1+0x60' }
      - { series: 'kiln_health{state="degraded"}', values: '0+0x60' }
    alert_rule_test:
      - { alertname: KilnUnavailable, eval_time: 0m }
      - alertname: KilnUnavailable
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: critical, state: "unavailable" }
            exp_annotations:
              summary: Some jobs cannot go on, or some objects cannot be read. `kiln status` says why.

  - interval: 1m
    input_series:
      - { series: 'kiln_health{state="degraded"}', values: '1+0x60' }
      - { series: 'kiln_health{state="healthy"}', values: '0+0x60' }
    alert_rule_test:
      - { alertname: KilnDegraded, eval_time: 14m }
      - alertname: KilnDegraded
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning, state: "degraded" }
            exp_annotations:
              summary: The farm has less redundancy or capacity than it should. `kiln status` says why.

  - interval: 1m
    input_series:
      - { series: 'kiln_packs_in_repair', values: '7+0x60' }
    alert_rule_test:
      - { alertname: KilnPacksNotRepaired, eval_time: 29m }
      - alertname: KilnPacksNotRepaired
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: Some packs have lacked a copy for half an hour. Check that other nodes have room.

  - interval: 1m
    input_series:
      - { series: 'kiln_store_copies_bytes{instance="full", node="a"}', values: '90+0x60' }
      - { series: 'kiln_store_room_bytes{instance="full", node="a"}', values: '10+0x60' }
      - { series: 'kiln_store_copies_bytes{instance="uneven", node="a"}', values: '90+0x60' }
      - { series: 'kiln_store_room_bytes{instance="uneven", node="a"}', values: '10+0x60' }
      - { series: 'kiln_store_room_bytes{instance="uneven", node="b"}', values: '100+0x60' }
    alert_rule_test:
      - { alertname: KilnStoreNearlyFull, eval_time: 14m }
      - alertname: KilnStoreNearlyFull
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning, instance: "full" }
            exp_annotations:
              summary: Copies take over four fifths of their room. Add nodes, raise `disk_bytes` or unpin.

  - interval: 1m
    input_series:
      - { series: 'kiln_commit_seconds_bucket{shard="0", le="0.25"}', values: '0+95x60' }
      - { series: 'kiln_commit_seconds_bucket{shard="0", le="1"}', values: '0+100x60' }
      - { series: 'kiln_commit_seconds_bucket{shard="0", le="+Inf"}', values: '0+100x60' }
      - { series: 'kiln_commit_seconds_bucket{shard="1", le="0.25"}', values: '0+50x60' }
      - { series: 'kiln_commit_seconds_bucket{shard="1", le="1"}', values: '0+100x60' }
      - { series: 'kiln_commit_seconds_bucket{shard="1", le="+Inf"}', values: '0+100x60' }
    alert_rule_test:
      - { alertname: KilnCommitsSlow, eval_time: 9m }
      - alertname: KilnCommitsSlow
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: warning, shard: "1" }
            exp_annotations:
              summary: A tenth of the commits of shard 1 take over 250 ms. Check its replicas' disks and links.

  - interval: 1m
    input_series:
      - { series: 'kiln_task_queue_seconds_bucket{shard="0", le="60"}', values: '0+10x60' }
      - { series: 'kiln_task_queue_seconds_bucket{shard="0", le="300"}', values: '0+10x60' }
      - { series: 'kiln_task_queue_seconds_bucket{shard="0", le="+Inf"}', values: '0+10x60' }
      - { series: 'kiln_task_queue_seconds_bucket{shard="1", le="60"}', values: '0+10x60' }
      - { series: 'kiln_task_queue_seconds_bucket{shard="1", le="300"}', values: '0+100x60' }
      - { series: 'kiln_task_queue_seconds_bucket{shard="1", le="+Inf"}', values: '0+100x60' }
    alert_rule_test:
      - { alertname: KilnQueueLong, eval_time: 29m }
      - alertname: KilnQueueLong
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: Most tasks wait over a minute for a slot. Add nodes.

  - interval: 1m
    input_series:
      - { series: 'kiln_pool_wanted_nodes{pool="spot"}', values: '3+0x60' }
      - { series: 'kiln_pool_nodes{pool="spot"}', values: '0+0x60' }
      - { series: 'kiln_pool_wanted_nodes{pool="idle"}', values: '0+0x60' }
      - { series: 'kiln_pool_nodes{pool="idle"}', values: '0+0x60' }
    alert_rule_test:
      - { alertname: KilnPoolNotGrowing, eval_time: 14m }
      - alertname: KilnPoolNotGrowing
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning, pool: "spot" }
            exp_annotations:
              summary: Tasks wait for the pool spot, which has no nodes. Check its autoscaler and its token.

  - interval: 1m
    input_series:
      - { series: 'kiln_pool_token_expiry_timestamp_seconds{pool="spot"}', values: '100000+0x60' }
      - { series: 'kiln_pool_token_joins_left{pool="spot"}', values: '9+0x60' }
      - { series: 'kiln_pool_token_expiry_timestamp_seconds{pool="fresh"}', values: '900000+0x60' }
      - { series: 'kiln_pool_token_joins_left{pool="fresh"}', values: '9+0x60' }
    alert_rule_test:
      - { alertname: KilnPoolTokenEnding, eval_time: 14m }
      - alertname: KilnPoolTokenEnding
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning, pool: "spot" }
            exp_annotations:
              summary: The token of the pool spot is used up, or ends within three days. Run `kiln cluster add-pool` again.

  - interval: 1m
    input_series:
      - { series: 'kiln_user_stored_bytes{user="ada"}', values: '95+0x60' }
      - { series: 'kiln_user_quota_bytes{user="ada"}', values: '100+0x60' }
      - { series: 'kiln_user_stored_bytes{user="bob"}', values: '50+0x60' }
      - { series: 'kiln_user_quota_bytes{user="bob"}', values: '100+0x60' }
      - { series: 'kiln_user_stored_bytes{user="operator"}', values: '500+0x60' }
    alert_rule_test:
      - { alertname: KilnQuotaNearlyFull, eval_time: 14m }
      - alertname: KilnQuotaNearlyFull
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning, user: "ada" }
            exp_annotations:
              summary: User ada has used nine tenths of their quota. Unpin, delete jobs or raise it with `kiln quota`.

  - interval: 1m
    input_series:
      - { series: 'kiln_user_credential_expiry_timestamp_seconds{user="ci"}', values: '86400+0x60' }
      - { series: 'kiln_user_credential_expiry_timestamp_seconds{user="left"}', values: '0+0x60' }
      - { series: 'kiln_node_credential_expiry_timestamp_seconds{node="n0"}', values: '9000000+0x60' }
    alert_rule_test:
      - { alertname: KilnCredentialExpires, eval_time: 14m }
      - alertname: KilnCredentialExpires
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning, user: "ci" }
            exp_annotations:
              summary: The credential of ci expires within two weeks. Run `kiln cluster renew`.
