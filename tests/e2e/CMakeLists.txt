vplc_python_tests(
  e2e
  access.test_etcd_access
  calls.test_silent_host
  deploy.test_deploy/2
  deploy.test_true_answers/3
  deploy.test_unheard_hosts
  devices.test_device_moves/2
  devices.test_fault_tour
  devices.test_field
  devices.test_field_behind
  devices.test_lost_revisions/2
  devices.test_permits
  devices.test_trips/2
  drill.test_dead_cabinet
  drill.test_drill
  drill.test_ethernet/2
  drill.test_parts/2
  programs.test_line/2
  reshape.test_replaced_hosts/3
  reshape.test_reshape/3
)
set_tests_properties(e2e.hosts.test_up e2e.install.test_usage PROPERTIES LABELS real)
# A drill's canary needs three CPUs.
set_tests_properties(e2e.drill.test_drill PROPERTIES RESOURCE_GROUPS 3,cpus:1)
