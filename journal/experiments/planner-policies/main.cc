// Reads an inventory on standard input, and prints its forecast.
#include <google/protobuf/util/json_util.h>

#include <iostream>
#include <iterator>

#include "fleet/forecast/forecast.h"

int main() {
  namespace util = google::protobuf::util;
  ferry::forecast::Inventory inventory;
  std::string json(std::istreambuf_iterator<char>(std::cin), {});
  if (!util::JsonStringToMessage(json, &inventory).ok()) return 2;
  const auto forecast = ferry::forecast::predict(inventory);
  json.clear();
  if (!forecast || !util::MessageToJsonString(*forecast, &json).ok()) return 1;
  std::cout << json;
}
