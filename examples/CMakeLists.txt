add_executable(assembly-editor assembly_editor/editor.cpp assembly_editor/main.cpp)
target_link_libraries(assembly-editor PRIVATE Strake::client Threads::Threads)

enable_language(C)
add_executable(stock stock.c)
target_link_libraries(stock PRIVATE Strake::client)
set_target_properties(stock PROPERTIES C_STANDARD 99 C_EXTENSIONS OFF)
