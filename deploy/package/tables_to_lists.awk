# Turns Markdown tables into definition lists, which fit a terminal of any width.
/^\|/ {
  count = split($0, cells, / *\| */) - 1
  if (++row == 1) split($0, headings, / *\| */)
  if (row <= 2) next
  meaning = cells[3]
  for (column = 4; column <= count; ++column) {
    if (cells[column] != "") meaning = meaning " (" headings[column] ": " cells[column] ")"
  }
  print "\n" cells[2] "\n: " meaning
  next
}
{ row = 0; print }
