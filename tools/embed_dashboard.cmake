# cmake -DFOLDER=... -DOUTPUT=... -P: writes the folder's files as the C++ of dashboard_files().

file(GLOB_RECURSE names RELATIVE ${FOLDER} ${FOLDER}/*)
set(entries "")
foreach(name ${names})
  file(SIZE ${FOLDER}/${name} size)
  file(READ ${FOLDER}/${name} hex HEX)
  string(REGEX REPLACE "(..)" "\\\\x\\1" bytes "${hex}")
  string(APPEND entries "      {\"/${name}\", {\"${bytes}\", ${size}}},\n")
endforeach()

file(WRITE ${OUTPUT} "#include \"programs/controller/api/dashboard.h\"

const std::map<std::string_view, std::string_view>& ferry::controller::dashboard_files() {
  static const std::map<std::string_view, std::string_view> files{
${entries}  };
  return files;
}
")
