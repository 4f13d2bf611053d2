slotkv_add_library(util header_libraries)
target_compile_definitions(slotkv_util PUBLIC SLOTKV_VERSION="${PROJECT_VERSION}")
