vplc_python_tests(
  e2e
  access.test_etcd_access
  calls.test_silent_host
  calls.test_stalled_relay
  deploy.test_converge
  deploy.test_deploy/2
  deploy.test_far_etcd
  deploy.test_out_of_reach
  deploy.test_true_answers/3
  deploy.test_unheard_hosts
  devices.test_device_moves/2
  devices.test_enip
  devices.test_fault_tour
  devices.test_field
  devices.test_field_behind
  devices.test_firewall
  devices.test_lost_revisions/2
  devices.test_permits
  devices.test_trips/2
  drill.test_dead_cabinet
  drill.test_drill
  drill.test_ethernet/2
  drill.test_parts/2
  install.test_three_machines
  programs.test_line/2
  reshape.test_replaced_hosts/3
  reshape.test_reshape/3
  scada.test_old_map
  scada.test_scada
)
set_tests_properties(e2e.hosts.test_up e2e.install.test_usage PROPERTIES LABELS real)
# A drill's canary needs three CPUs. So many are free together only at the start.
set_tests_properties(e2e.drill.test_drill PROPERTIES RESOURCE_GROUPS 3,cpus:1 COST 99)
