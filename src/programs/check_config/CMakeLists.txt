ferry_program(ferry-check-config main.cc unit.cc
  LINKS ferry_agent_options ferry_controller ferry_controller_options ferry_store_member)
