#pragma once

#include <string>
#include <vector>

#include "base/text.h"

namespace ferry::cli {

using Row = std::vector<std::string>;

// Lines of aligned columns. An empty cell shows as "-", so that awk finds the same columns.
std::string table(const std::vector<Row>& rows);

// Lines of aligned labels and values, without those whose value is empty.
std::string details(const std::vector<std::pair<std::string, std::string>>& lines);

// A paragraph, broken into lines for a terminal.
std::string wrapped(const std::string& paragraph);

std::string in_capitals(std::string word);
std::string bytes_text(double bytes);         // "1.5 GiB"
std::string time_text(double unix_seconds);   // "2027-01-04 14:27:15", local
std::string bar(double fraction, int width);  // "[####------]"

}  // namespace ferry::cli
