# Builds the dashboard, and compiles its files into a library that defines dashboard_files().

find_program(NPM npm REQUIRED)
set(installed ${CMAKE_CURRENT_SOURCE_DIR}/node_modules/.package-lock.json)
set(built ${CMAKE_CURRENT_BINARY_DIR}/dist)
set(embed ${PROJECT_SOURCE_DIR}/tools/embed_dashboard.cmake)
file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/* public/*)

add_custom_command(
  OUTPUT ${installed}
  COMMAND ${NPM} ci --prefer-offline --loglevel=error
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
  DEPENDS package-lock.json
  COMMENT "Installing the dashboard's packages")

add_custom_command(
  OUTPUT dashboard_files.cc
  COMMAND ${NPM} run --silent build -- --outDir ${built} --emptyOutDir
  COMMAND ${CMAKE_COMMAND} -DFOLDER=${built} -DOUTPUT=${CMAKE_CURRENT_BINARY_DIR}/dashboard_files.cc
          -P ${embed}
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
  DEPENDS ${installed} ${sources} ${embed} index.html tsconfig.json
  COMMENT "Building the dashboard")

ferry_library(ferry_dashboard ${CMAKE_CURRENT_BINARY_DIR}/dashboard_files.cc LINKS ferry_base)
