ferry_protos(ferry_forecast_messages forecast.proto)
target_link_libraries(ferry_forecast_messages PUBLIC ferry_fleet_messages)

ferry_library(ferry_forecast
  budget_shares.cc cells.cc figures.cc fleet_roll.cc forecast.cc hosts.cc immovable.cc
  listed_fleet.cc move.cc roll.cc
  LINKS ferry_forecast_messages ferry_migration ferry_fleet Threads::Threads)

ferry_test(forecast_test budget_shares_test.cc figures_test.cc forecast_test.cc move_test.cc
  LINKS ferry_forecast)
